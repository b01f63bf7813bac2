# A prompt depended on the depth of the stack

A schema's hint stands after the last reply that was not JSON. A reply counted as JSON if Python's parser got through it without a `RecursionError`. For 4,960 nested lists, that changed when the caller was 60 frames deeper. So a front, the reference and another Python could each make another prompt of one request.

Now a reply that is nested deeper than a body may be is never JSON. No release had the fault.

The same search compared 7,000 random conversations with 0.3.1, on ten templates. 756 prompts differed, and all of those are revision 9, so no old id gets a second answer.
