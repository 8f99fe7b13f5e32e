# A tenant wrote hundreds of times its rate through a carrier

Status: fixed.

**Found by** independent testing.

**How it showed.** With 100 KB/s the disks grew by 814 MB in a few seconds.

**Cause.** Copies are uncompressed, and nobody was charged for them.

**Fix.** The owner's answer says that the records are copied, and the token pays for what a copy has beyond the batch.

**Test.** `SecurityIT.aTokenPaysForWhatItsCarrierInflates`.

**Cost.** Such tenants reach their rate sooner. As for any request, the charge comes after the write.
