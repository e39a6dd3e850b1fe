offices:
  head:    {id: 1}
  hub-1:   {id: 2, parent: head}
  depot-1: {id: 3, parent: hub-1}
tables:
  shipment: {}
  customer: {}
  rate: {token: true}
