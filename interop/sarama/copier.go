// A copier, as ../README.md describes it, on Sarama.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/Shopify/sarama"
)

type copier struct {
	producer sarama.SyncProducer
	target   string
}

func (copier) Setup(sarama.ConsumerGroupSession) error { return nil }

func (copier) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (c copier) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for record := range claim.Messages() {
		fmt.Printf("read %s\n", record.Value)
		for !c.write(record) {
			time.Sleep(100 * time.Millisecond)
		}
		session.MarkMessage(record, "")
	}
	return nil
}

func (c copier) write(record *sarama.ConsumerMessage) bool {
	_, _, err := c.producer.SendMessage(&sarama.ProducerMessage{
		Topic: c.target,
		Key:   sarama.ByteEncoder(record.Key),
		Value: sarama.ByteEncoder(record.Value),
	})
	if err != nil {
		log.Print("a write failed: ", err)
	}
	return err == nil
}

func main() {
	servers, groupID, source, target := strings.Split(os.Args[1], ","), os.Args[2], os.Args[3], os.Args[4]

	// Sarama refuses to make a group or a synchronous producer without these two settings.
	config := sarama.NewConfig()
	config.Version = sarama.V2_2_0_0
	config.Producer.Return.Successes = true

	producer, err := sarama.NewSyncProducer(servers, config)
	if err != nil {
		log.Fatal(err)
	}
	group, err := sarama.NewConsumerGroup(servers, groupID, config)
	if err != nil {
		log.Fatal(err)
	}
	for {
		if err := group.Consume(context.Background(), []string{source}, copier{producer, target}); err != nil {
			log.Print(err)
			time.Sleep(100 * time.Millisecond)
		}
	}
}
