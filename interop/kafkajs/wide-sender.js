// Sends all the values of each line's "TOPIC VALUE..." at once through kafkajs's default producer, and answers "sent" or "failed".
const readline = require("readline");
const { Kafka, logLevel } = require("kafkajs");

const producer = new Kafka({ brokers: process.argv[2].split(","), logLevel: logLevel.NOTHING }).producer();

producer.connect().then(async () => {
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [topic, ...values] = line.split(" ");
    const send = producer.send({ topic, messages: values.map((value) => ({ key: value, value })) });
    console.log(await send.then(() => "sent").catch(() => "failed"));
  }
});
