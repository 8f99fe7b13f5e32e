// Sarama. The arguments are the servers, the topics to read and the producers, which write while the file "write" exists.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"github.com/Shopify/sarama"
)

type fields map[string]interface{}

var out, _ = os.OpenFile("sarama.jsonl", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0644)
var servers = strings.Split(os.Args[1], ",")

func isWriting() bool {
	_, err := os.Stat("write")
	return err == nil
}

func now() float64 {
	var t syscall.Timespec
	syscall.Syscall(syscall.SYS_CLOCK_GETTIME, 1, uintptr(unsafe.Pointer(&t)), 0)
	return float64(t.Nano()) / 1e9
}

func log(k string, all fields) {
	all["k"], all["at"] = k, now()
	line, _ := json.Marshal(all)
	out.Write(append(line, '\n'))
}

func settings(who string) *sarama.Config {
	c := sarama.NewConfig()
	c.Version, c.ClientID, c.Producer.Return.Successes, c.Producer.Partitioner = sarama.V2_2_0_0, who, true, sarama.NewManualPartitioner
	return c
}

type reader struct{}

func (reader) Setup(sarama.ConsumerGroupSession) error {
	log("join", fields{"who": "sarama"})
	return nil
}
func (reader) Cleanup(sarama.ConsumerGroupSession) error { return nil }
func (reader) ConsumeClaim(s sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for m := range claim.Messages() {
		log("seen", fields{"who": "sarama", "t": m.Topic, "p": m.Partition, "o": m.Offset, "v": string(m.Value)})
		s.MarkMessage(m, "")
	}
	return nil
}

func read() {
	g, err := sarama.NewConsumerGroup(servers, "sarama", settings("sarama-reader"))
	if err != nil {
		panic(err)
	}
	for i := 0; i < 100000; i++ {
		if err := g.Consume(context.Background(), strings.Split(os.Args[2], ","), reader{}); err != nil {
			log("error", fields{"who": "sarama", "why": err.Error()})
			time.Sleep(200 * time.Millisecond)
		}
	}
}

func write(who string) {
	for !isWriting() {
		time.Sleep(100 * time.Millisecond)
	}
	c := settings(who)
	if strings.HasSuffix(who, "0") {
		c.Producer.RequiredAcks = sarama.NoResponse
	}
	producer, err := sarama.NewAsyncProducer(servers, c)
	if err != nil {
		panic(err)
	}
	var failures sync.WaitGroup
	failures.Add(1)
	go func() {
		for e := range producer.Errors() {
			e.Msg.Metadata.(fields)["why"] = e.Err.Error()
			log("put", e.Msg.Metadata.(fields))
		}
		failures.Done()
	}()
	go func() {
		for n := 0; isWriting(); n++ {
			producer.Input() <- &sarama.ProducerMessage{Topic: who, Partition: int32(n % 3), Value: sarama.StringEncoder(fmt.Sprint(who, ":", n)), Metadata: fields{"who": who, "n": n, "t0": now()}}
			time.Sleep(10 * time.Millisecond)
		}
		producer.AsyncClose()
	}()
	for m := range producer.Successes() {
		m.Metadata.(fields)["o"] = m.Offset
		log("put", m.Metadata.(fields))
	}
	failures.Wait()
	log("done", fields{"who": who})
}

func main() {
	for _, who := range strings.Split(os.Args[3], ",") {
		go write(who)
	}
	read()
}
