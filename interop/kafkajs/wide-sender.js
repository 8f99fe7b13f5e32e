// A wide sender, as ../README.md describes it, on kafkajs.
const readline = require("readline");
const { Kafka, logLevel } = require("kafkajs");

const producer = new Kafka({ brokers: process.argv[2].split(","), logLevel: logLevel.NOTHING }).producer();

producer.connect().then(async () => {
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [topic, ...values] = line.split(" ");
    const send = producer.send({ topic, messages: values.map((value) => ({ key: value, value })) });
    console.log(await send.then(() => values.join(" ")).catch(() => ""));
  }
});
