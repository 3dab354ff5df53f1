# V800: a swap in calm is briefly short

Open, and no fix has been tried. A sweep of seeds 1 to 70 found it in `TestProductSchedules/29`, which is kept and marked. It also shows without [V13](V13-a-second-change-of-product-keeps-no-plans.md)'s fix.

The south turns from droop to a smaller share of FCR-D, which only batteries may serve, while the north turns to droop. With no dip and no fault, the south is 1.5 kW further under its 17.5 kW than the promise allows, for about a second at most. That is reported.

It has not been traced. Its loads probably give up their plans before its batteries have checked in.
