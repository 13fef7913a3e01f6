#pragma once
#include <cstdlib>
inline int knob_generation = 1;
#define KNOB(name, usual) ([&] { static int seen = 0; static const char* text; static double value; if (seen != knob_generation) { text = std::getenv("X_" #name); value = text ? atof(text) : 0; seen = knob_generation; } return text ? value : double(usual); }())
