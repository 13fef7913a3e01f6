#pragma once

#include "coordinator/gateway/context.h"

namespace ferry {

// Sends one chunk of a client's upload to the workers that the leader names. The last chunk is
// answered once they have checked and synced the blob, and the leader knows that they have it.
void relay_upload(GatewayContext& context, pb::UploadRequest upload, const std::string& artist,
                  const Reply& reply);

}  // namespace ferry
