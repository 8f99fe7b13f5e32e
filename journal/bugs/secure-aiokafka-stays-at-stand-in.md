# With security, aiokafka still stayed at a stand-in

Status: fixed.

**Found by** independent testing.

**How it showed.** After a node's kill and return, 4 to 7 of 48 directly connected consumers read nothing more. Without security none was affected.

**Cause.** [The first fix](aiokafka-stays-at-stand-in.md) goes by the version of the client's greeting. With security that comes before the login, and only the software's name was kept from it.

**Fix.** The version is kept too. That also switches on, for an old librdkafka, the guards that it has without security.

**Test.** `SecureGreetingTest.theVersionOfAGreetingBeforeTheLoginCountsToo`, which can't be compiled without the fix. In one run of the tester's script all 48 consumers read on.
