# Open cases with no fix tried
Kind: wrong answers. State: open.

**Found by** model testers at f9183b62. The README's known issues say how each shows.

- With no test: bisect-blames-shallow-edge, bisect-hang-up-loses-branch, bisect-leaves-old-submodule, bisect-stranded-by-generated-file, doctor-blames-recorded-crash and dropped-frames-miscounted.
