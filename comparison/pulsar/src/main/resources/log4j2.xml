<?xml version="1.0" encoding="UTF-8"?>
<!-- At the usual level, Pulsar would spend its move writing several lines about each topic. -->
<Configuration shutdownHook="disable">
  <Appenders>
    <Console name="console">
      <PatternLayout pattern="%d{HH:mm:ss.SSS} %level %logger{1} %msg%n"/>
    </Console>
  </Appenders>
  <Loggers>
    <Root level="error">
      <AppenderRef ref="console"/>
    </Root>
  </Loggers>
</Configuration>
