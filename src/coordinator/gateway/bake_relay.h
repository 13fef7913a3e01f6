#pragma once

#include "coordinator/gateway/context.h"

namespace ferry {

// Passes a bake's chunks of source, or its orders, to one worker. The client is shown an outcome
// only once the leader holds its blobs and knows where they are.
void relay_bake(GatewayContext& context, pb::BakeRequest request, const std::string& artist,
                const Reply& reply);

}  // namespace ferry
