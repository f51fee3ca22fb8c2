# Judges a marketplace scenario's conversion by paired windows. Extend it last. The stops take a fifth of
# the conversion time, so use it only where marketplace-control.yaml fails. See journal/paired-budget.md.
variables:
  conversionLoop:
    - pairedWindow: {formats: $formats}
