# Where the time goes at full size

## The questions

The main job is 40,000 devices, 60 layers and 5,000 real chats with drafts. One machine of 32 cores holds four of its layers, so only more machines can answer these.

1. Where does its time go, beside the least that the fleet could need?
2. Is 0.4 quicker there than 0.3.1? Fleets, carriers and porters have never met a network or more than eight coordinators.
3. What does a coordinator's power cut at the peak cost?
4. What gives way first under more load?
