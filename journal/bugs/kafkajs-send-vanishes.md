# A split made kafkajs report records as sent that were in no topic

Status: fixed.

**Found by** independent testing of 3aceeb6.

**How it showed.** After three splits, 31 of 19,900 confirmed records were missing, and 69 were there twice.

**Cause.** kafkajs repeats a refused send only at the brokers that haven't answered it. If a moved partition's new owner had answered for others, its records were never sent again.

**Fix.** kafkajs is shown [one node that routes for it](../home-nodes.md). The same script then had none of 19,600 missing or doubled.

**Tests.** `HomeNodeIT`.

**Cost.** One more hop.
