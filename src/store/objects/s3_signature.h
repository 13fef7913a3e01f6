#pragma once

#include <ctime>

#include "store/objects/s3_requests.h"

namespace ferry::s3 {

// Adds the date and Amazon's Signature Version 4, which covers all the headers. libcurl signs only
// with this machine's time: given another, version 7.88 sends the date twice.
void sign(Headers& headers, std::string_view method, std::string_view target,
          const Account& account, std::time_t time);

}  // namespace ferry::s3
