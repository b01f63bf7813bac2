# Another cluster got a volunteer's key

**Found by** an independent test of the worker (model-run).

**How it showed.** A volunteer ran `shoal identity api-key B`. B passed on cluster A's public offer, and the command printed a
key of A's. She used it at B, which then read her files at A. Her own key at A had ended.

**Cause.** The command and the join page signed for, and posted to, whatever URL the offer named. The design only kept B from
seeing the signature, and forgot that she would hand B the key.

**Fix.** They sign for the URL that the volunteer typed or opened, and post there. A front takes its own URL and its
`front_url`, and on loopback the usual names of loopback. Otherwise it says which URL it has. Refusing in the command whenever
the offer names another host would have been simpler, but a coordinator behind `front_url` names another host honestly.

**Test.** `test_a_host_that_passes_on_another_clusters_offer_gets_no_key_and_ends_none` in
`tests/front/accounts/test_volunteer_keys.py`.

**Cost.** Asking under a name that the cluster does not know as its own now fails. The signed text is unchanged, so an earlier
command still works, and stays open to this until it is upgraded.

**The first fix opened a hole,** which an independent test of it found (model-run). A front on loopback behind a proxy took a
signature for its inner URL, so a host that a volunteer reached through a tunnel at that port got her key. With a `front_url`, an
inner loopback URL no longer counts (`test_a_front_behind_a_proxy_takes_no_signature_for_loopback`).
