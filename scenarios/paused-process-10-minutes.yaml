# paused-process with a pause of more than ten minutes.
extends: [paused-process.yaml]

variables:
  pauseAfterContract: 10m
