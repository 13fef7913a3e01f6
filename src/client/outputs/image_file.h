#pragma once

#include "client/farm_client.h"
#include "client/outputs/writers_memory.h"

namespace ferry {

// Fetches the image of a job that is done, denoises it if the target asks for that, and writes it
// to `draft`. The deep image goes to `deep_draft`, unless that is empty. Each step first waits for
// the memory that it takes. Throws Failure.
void make_image_file(FarmClient& farm, const pb::JobInfo& job, const Outputs::Target& target,
                     const std::filesystem::path& draft, const std::filesystem::path& deep_draft,
                     WritersMemory::Share& memory);

}  // namespace ferry
