# A device's identity, and the ids that were hashes of secrets

**The problem.** In protocol 1 a device's id was the hash of a secret that every hello carried. Any cluster that it
joined could act as it at any other: rename it, give its total to another owner, or get it barred.

**New devices** sign a challenge with an Ed25519 key. A nonce alone is not enough, since a hostile cluster can pass
another's challenge on. So the signature covers the URL that was dialled. The relay for port 443 then reopened that
hole: a hostile front could offer to relay to another cluster's dispatcher, and get a signature for its URL. The
signature therefore names the relay too, and a dispatcher accepts only its own cluster's fronts.

**Old devices** had to keep their ids. The options:

| option | why not |
| --- | --- |
| Derive the key from the old secret | Every cluster that saw the secret can derive it too, for good |
| The first key to name an id holds it | Ids are public |
| Show the secret once, to bind a random key | Each new cluster learns it, and can bind it first elsewhere |
| Show it only where the id has credit | A hostile cluster can say that it has, and elsewhere the id would change |
| **Prove the secret in zero knowledge, and bind a random key once** | Chosen at first; see the end |

We knew of no maintained Python library that proves a SHA-256 preimage, so
`wire/preimage.py` is ZKBoo on NumPy. In the paper each carry depends on the one before, which would take 32 steps for
each addition. Here the prover supplies the carries, and all claims are checked in one step. That costs size: with 137 rounds a proof
was 1.2 MB, which nginx refuses by default. An 18-bit proof of work on the challenge stands in for 31 rounds at the same
2^80. Five proofs were then 0.87 to 0.95 MB, made in 0.06 to 0.37 s of CPU and verified in 26 to 34 ms, once for each
device and cluster. It has had no outside review.

A front first paced the uploads themselves. A waiting worker then made and sent a new proof every few seconds, and empty
bodies used up everybody's turns. Now the `GET` that invites a proof is paced, and a body of the wrong shape takes no turn.

The binding is in the store, but dispatchers never read it: a front seals a deed, which the hello carries. So a device
redials while the store is away, and the dispatcher stays free of I/O.

**What is left.** A cluster that saw the secret under protocol 1 can bind it at another before the device arrives.
Nothing tells the two apart, as both know the same thing. An operator can rebind the id, but a deed has no end, so a thief
who saved one keeps it: a deed that expired would lock devices out while the store is away. Anyone can also hold up the
upgrades at one front, by asking for its five invitations a second. And a join page's coordinator serves the code that holds
the key.

## The proof is gone

`wire/preimage.py` was 273 lines of our own cryptography that nobody had reviewed, on a route without a key. It also made that
route dear: 400 unfinished uploads held 300 to 860 MB, and each made-up secret left a record for good.

What the proof bought was that a worker could move by itself at any cluster. The table's objection to showing the secret is only to
showing it to *each* cluster. So now the volunteer names one, with `shoal identity move`, and the body is 64 bytes. The price is a
step, and that the named cluster learns a secret which, if the device served there, it had already.

For made-up ids we weighed three ways, and measured none:

| option | why not |
| --- | --- |
| Move only ids that have credit | An old identity would have another id at each new cluster, and `shoal identity show` no single answer |
| Seal a deed, and store nothing until the id earns | Two keys could hold deeds to one id |
| **Store it, at 64 at once and one a minute, and release it after a week without credit** | Chosen. Ids with credit never wait behind these |
