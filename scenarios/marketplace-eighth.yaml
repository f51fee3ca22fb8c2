# The marketplace with all of its traffic and an eighth of its data.
extends: [marketplace.yaml]

data:
  records: {listings: 3750000, logins: 625000, orders: 625000}
