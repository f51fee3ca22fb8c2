coordinator: {nodes: [{id: coordinator, address: "127.0.0.1:7401"}]}
cache: {nodes: [{id: cache, address: "127.0.0.1:7402"}]}
table: {type: postgres, options: {url: "${env:SHOP_DATABASE_URL}"}}
queue: {type: postgres, options: {url: "${env:SHOP_DATABASE_URL}"}}
