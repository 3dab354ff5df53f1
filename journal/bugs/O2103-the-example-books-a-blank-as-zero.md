# O2103: the example back office booked a blank figure as 0 MW

Fixed. A tester found it by giving a space for the megawatts.

JavaScript reads blank text as the number 0, so the example replaced a booked sale by nothing, and said that all was well. It now refuses that, as `prearm contract book` does. The guide's test tries it.
