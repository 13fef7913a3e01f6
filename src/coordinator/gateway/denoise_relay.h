#pragma once

#include "coordinator/gateway/context.h"

namespace ferry {

// Passes a block to the worker that the client names, with the places of the tiles that it needs,
// and the answer back. The gateway keeps nothing.
void relay_denoise(GatewayContext& context, const pb::DenoiseRequest& request, const Reply& reply);

}  // namespace ferry
