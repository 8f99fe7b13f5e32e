// A wide sender, as ../README.md describes it, on Sarama.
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
	// Its default version is older than Cleave speaks, and by default it reports no success.
	config := sarama.NewConfig()
	config.Version = sarama.V2_2_0_0
	config.Producer.Return.Successes = true
	producer, err := sarama.NewAsyncProducer(strings.Split(os.Args[1], ","), config)
	if err != nil {
		log.Fatal(err)
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		words := strings.Fields(lines.Text())
		for _, word := range words[1:] {
			value := sarama.StringEncoder(word)
			producer.Input() <- &sarama.ProducerMessage{Topic: words[0], Key: value, Value: value}
		}
		var confirmed []interface{}
		for range words[1:] {
			select {
			case record := <-producer.Successes():
				confirmed = append(confirmed, record.Value)
			case <-producer.Errors():
			}
		}
		fmt.Println(confirmed...)
	}
}
