# The marketplace's change with a rollout of two minutes, in which the converter stages the old records.
extends: [marketplace.yaml]

variables:
  rolloutPause: 12s
  earlyTargets: [{target: converter}, {target: web-1}, {target: web-2}, {target: web-3}, {target: worker-1}]
  lastTarget: worker-2
  redeployment:
    - repeat:
        values: $earlyTargets
        actions: [deploy: {targets: $target, release: $oldRelease}, sleep: $rolloutPause]
    - deploy: {targets: $lastTarget, release: $oldRelease}
  rollout:
    - repeat:
        values: $earlyTargets
        actions: [deploy: {targets: $target, release: $changeRelease}, sleep: $rolloutPause]
    - deploy: {targets: $lastTarget, release: $changeRelease}
