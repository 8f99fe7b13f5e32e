// Sends each line's "TOPIC VALUE" through Sarama's idempotent producer, and answers "sent" or "failed".
package main

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/Shopify/sarama"
)

func main() {
	// Sarama refuses to make an idempotent, synchronous producer without these settings.
	config := sarama.NewConfig()
	config.Version = sarama.V2_2_0_0
	config.Producer.Return.Successes = true
	config.Producer.Idempotent = true
	config.Producer.RequiredAcks = sarama.WaitForAll
	config.Net.MaxOpenRequests = 1

	producer, err := sarama.NewSyncProducer(strings.Split(os.Args[1], ","), config)
	if err != nil {
		log.Fatal(err)
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		topic, value, _ := strings.Cut(lines.Text(), " ")
		if _, _, err := producer.SendMessage(&sarama.ProducerMessage{Topic: topic, Value: sarama.StringEncoder(value)}); err != nil {
			log.Print(err)
			fmt.Println("failed")
		} else {
			fmt.Println("sent")
		}
	}
}
