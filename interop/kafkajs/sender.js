// Sends each line's "TOPIC VALUE" through kafkajs's idempotent producer, and answers "sent" or "failed".
const readline = require("readline");
const { Kafka, logLevel } = require("kafkajs");

const kafka = new Kafka({ brokers: process.argv[2].split(","), logLevel: logLevel.NOTHING });
// Few retries let a send fail quickly. A node sends a forgotten producer's batch back twice.
const producer = kafka.producer({ idempotent: true, maxInFlightRequests: 1, retry: { retries: 2 } });

async function main() {
  await producer.connect();
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [topic, value] = line.split(" ");
    try {
      await producer.send({ topic, messages: [{ value }] });
      console.log("sent");
    } catch (error) {
      console.error(error);
      console.log("failed");
    }
  }
}

main();
