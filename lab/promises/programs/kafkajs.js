// kafkajs. The arguments are the servers, the topics to read and the producers, which write while the file "write" exists.
const { Kafka, logLevel } = require("kafkajs");
const fs = require("fs");
const { setTimeout: sleep } = require("timers/promises");

const [servers, topics, producers] = process.argv.slice(2);
const out = fs.openSync("kafkajs.jsonl", "a");
const now = () => Number(process.hrtime.bigint()) / 1e9;
const log = (k, fields) => fs.writeSync(out, JSON.stringify({ k, at: now(), ...fields }) + "\n");
const kafka = (clientId) => new Kafka({ clientId, brokers: servers.split(","), logLevel: logLevel.NOTHING });

async function write(who) {
  const producer = kafka(who).producer();
  await producer.connect();
  while (!fs.existsSync("write")) await sleep(100);
  for (let n = 0; fs.existsSync("write"); n += 3, await sleep(30)) {
    const t0 = now();
    const messages = [0, 1, 2].map((partition) => ({ partition, value: `${who}:${n + partition}` }));
    const acks = who.includes("acks") ? { acks: Number(who.slice(-1)) } : {};
    const why = await producer.send({ topic: who, messages, ...acks }).then(() => undefined, String);
    messages.forEach(({ partition }) => log("put", { who, n: n + partition, t0, why }));
  }
  log("done", { who });
}

async function read(who) {
  const consumer = kafka(who).consumer({ groupId: who });
  consumer.on(consumer.events.GROUP_JOIN, () => log("join", { who }));
  consumer.on(consumer.events.CRASH, ({ payload }) => {
    log("error", { who, why: String(payload.error).slice(0, 200) });
    if (!payload.restart) again(who);
  });
  await consumer.connect();
  await consumer.subscribe({ topics: topics.split(",") });
  await consumer.run({
    eachMessage: async ({ topic, partition, message }) => log("seen", { who, t: topic, p: partition, o: Number(message.offset), v: `${message.value}` }),
  });
}

const again = (who) => sleep(1000).then(() => read(who)).catch(() => again(who));
read("kafkajs");
producers.split(",").forEach(write);
