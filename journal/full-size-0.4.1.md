# 0.4.1 at full size

## The questions

One machine of 32 cores holds four of the main job's 60 layers, and a layer with its devices takes about 4.5 cores. So these need 60 machines of 8.

1. Where does the time go after 0.4.1's fixes, by accounts that weigh each dispatcher by its replies?
2. What do carriers cost there? Nobody has run `carriers=0` at this size.
3. What do the changes for speed gain over 0.4.0, in turns on the same machines?
4. What does a coordinator's power cut at the peak cost then?
